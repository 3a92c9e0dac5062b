# Bug 416: A list that begins with a scalar is not taken as a tree

Status: fixed.

## How it showed

An independent tester of model files found it (files 23). `submit` refused it as a list.

## The cause

Only the first element was looked at.

## The fix

A list is a tensor only if all its elements are plain numbers.

## The tests

The tester's script passes. `test_a_list_may_begin_with_a_scalar`.

## What it cost

Nothing that was noticed.
