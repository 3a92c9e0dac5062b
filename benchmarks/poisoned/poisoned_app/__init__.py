"""The honest banks' programs, one for each way to train."""
