#!/bin/sh
# Runs speed.py at the trainer's limits. Start it in the repository's root, after `make python-frameworks`.
for options in \
	'' \
	'--holders 10' \
	'--banks 300 --features 14 --depth 3 --trees 20' \
	'--rows 10000000 --ratio 1000000 --trees 20' \
	'--features 500 --rows 60000 --banks 4 --trees 10' \
	'--depth 10 --banks 4 --trees 10'; do
	# shellcheck disable=SC2086
	.venv/bin/python benchmarks/trees/speed.py $options || exit 1
done
