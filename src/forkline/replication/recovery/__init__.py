"""A replica's start: how far its disk is trusted, and how it obtains what it lacks."""
