# Verifiers with several stages exited on a checkpoint

An independent model tester ran the example of `docs/deployment.md`, which has 16 stages of SmolLM2-135M on 3
verifiers. Every verifier exited with "module 'transformers' has no attribute 'AutoConfig'".

**Cause.** Each stage loads in its own thread, and the first import of `transformers` happened there. That
package replaces itself in `sys.modules` with a lazy module. A thread that waits for the import in progress keeps
the original module object, which has no public names.

**Fix.** One lock covers the import and the reading of the configuration. An import in the main thread would not
be enough, because `AutoConfig` imports `transformers.models.llama` on first use, which replaces itself too. It
would also cost every restart several seconds.

**Test.** `test_stages_load_while_another_thread_imports_transformers`.

**Cost.** The stages of one verifier read the checkpoint's configuration one at a time. It was not measured.
