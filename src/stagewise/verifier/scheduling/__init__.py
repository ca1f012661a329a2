"""The workers of one stage across attempts: selection, shares, deadlines and weights."""
