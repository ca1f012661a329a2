"""Makes `python -m stagewise` equivalent to the `stagewise` command."""

from stagewise.cli.main import main

main(prog_name="stagewise")
