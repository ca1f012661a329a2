"""A committed model and its tokenizer in the Hugging Face format."""
