"""The replica process, and the transitions that it makes without a client."""
