# Bug 51: another bank could cancel the privacy noise

Status: mended.

## How it showed

From one published average, a test solved for the whole state of the victim's generator, and took off all but 0.056 of a
noise of 2.

## What caused it

The noise came from a Mersenne Twister. Weights whose gradient is known, such as unused rows of an embedding, show its
outputs.

## The fix

`Budget.batches` has every value of the noise drawn from the operating system, also in Opacus's secure mode.

## The test

`python/tests/frameworks/test_noise_cannot_be_predicted.py`.

## What it cost

Eight random bytes for each parameter and step, drawn on the processor even if the model is on a GPU.

## The attack

An independent check read the fix, and saw the test fail with it taken out. The batches are still drawn by a Mersenne
Twister, with a secret state whose outputs are not published. It found nothing.
