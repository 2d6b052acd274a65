"""A black-box audit of Keybraid that shares no code with it."""
