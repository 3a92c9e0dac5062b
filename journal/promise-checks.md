# The promises, checked from outside

Each check of [the promises](../lab/promises/promises.md) with [real processes](../lab/promises/README.md) is recorded here.
