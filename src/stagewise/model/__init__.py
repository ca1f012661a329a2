"""A Llama-family model, split into stages. Knows no network."""
