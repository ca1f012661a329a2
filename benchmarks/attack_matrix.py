"""Attempts to eviction, false evictions and committed corruption, for each attack.

    python benchmarks/attack_matrix.py --list
    python benchmarks/attack_matrix.py 'gross/*' 'step_0/*' --processes 4
    python benchmarks/attack_matrix.py --attack drift,size=0.005,count=48 --attempts 50

Every case trains 16 stages of 30 workers in the closed-loop harness, with the default detector.
"""

from stagewise.testing.harness.matrix import create_matrix_parser, run_matrix
from stagewise.testing.harness.unchecked import UncheckedDetector
from stagewise.verification.detector import StageDetector


def main() -> None:
    parser = create_matrix_parser(__doc__)
    parser.add_argument("--unchecked", action="store_true", help="turn verification off")
    arguments = parser.parse_args()
    run_matrix(arguments, UncheckedDetector if arguments.unchecked else StageDetector)


if __name__ == "__main__":
    main()
