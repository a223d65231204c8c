"""Scenarios that bring a load or a judge of their own. See ../README.md."""
