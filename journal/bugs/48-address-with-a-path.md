# Bug 48: A node's address can carry a path, or have no TLS

Status: mended.

## How it showed

A node listed another under an address with a path, and so chose the question that the second node answered. An `http://` address got banks'
pieces.

## The cause

Address and path were joined as text, and nothing checked the address.

## The fix

Every connection is refused unless its address is `https://host:port` and no more. A bank does not remember any other.

## The tests

`TestOneNodeCannotChooseTheQuestionThatASecondNodeAnswers` and `TestNoPieceGoesToAnAddressWithoutTLS`.

## What it cost

Nothing.

## The attack

An independent check took the check of addresses out, and both tests failed. By reading, it tried a path, a query, a fragment and a user name: none is equal to `https://` and the host. Nothing was found.
