"""What all importers share: their options, and the form into which they read a file."""
