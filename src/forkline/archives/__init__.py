"""The archives of closed streams: building, copying, verifying and placing them."""
