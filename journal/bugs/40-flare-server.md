# Bug 40: a FLARE server got each bank's trained weights in the clear

Status: mended.

## How it showed

The server sent its own weights in a task that was not called `train`. Each site trained them and returned the result.

## What caused it

The recipe registered the filters for `train`, but the script for every task. The filters also changed the messages that
they were given, so whatever else was in one passed.

## The fix

The script is registered for `train` alone, and both filters build a new message.

| the server can send | what becomes of it |
| --- | --- |
| a task of another name | FLARE answers that the task is unknown |
| the round to start from, and FLARE's counts of rounds | used, if they are whole numbers |
| headers that match an answer with its task | kept for FLARE |
| parameters, `meta`, other headers and other entries | dropped |

| what goes back | |
| --- | --- |
| after training | the receipt and its weight, or "left out" |
| metrics | the federation's averages, or none, unless the bank chose `reveal_metrics` |
| a failure | FLARE's return code, and nothing else |

The job itself, with its script and its configuration, comes from the server's side, and a site must review it. FLARE's
tracking and its streaming of logs pass no filter. The bank's guide says both.

## The test

`python/tests/frameworks/test_flare_server_is_not_trusted.py`.

## What it cost

A script cannot get settings from the server's `meta`.

## The attack

An independent check read both filters and the recipe, and found nothing that passes beyond the tables above. It ran no
new attack. The list of headers has been tried only in FLARE's simulator.
