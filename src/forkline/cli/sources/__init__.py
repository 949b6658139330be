"""The files and runs that commands read."""
