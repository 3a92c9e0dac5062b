"""A Flower app whose averaging happens in SealedSum."""
