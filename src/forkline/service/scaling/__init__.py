"""Placing runs on groups of nodes, and moving or spreading the busy ones."""
