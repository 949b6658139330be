"""What a node records about its own disk, so that a start detects lost writes."""
