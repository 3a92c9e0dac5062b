# Bug 396: After the reshape that a refusal asks for, every bank is still refused

Status: fixed.

## How it showed

An independent tester of model files found it (files 6). No round got a receipt until each bank ran `describe --refresh`.

## The cause

A bank read the orders only if the file's header did not fit. Constants were checked later, against the old shape.

## The fix

The constants are checked with the header, so the orders are read before that refusal too. A pipe cannot be read beforehand, so it reads the orders whenever the shape has a constant.

## The tests

The tester's script passes. `test_a_bank_learns_of_the_new_shape_that_settles_a_constant`.

## What it cost

Constants are read twice.
