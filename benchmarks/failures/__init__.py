"""Measures what a fault costs a flood that is near the cluster's peak rate."""
