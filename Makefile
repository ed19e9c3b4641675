# Entry points. CMake does the building, under build/.

CORE_COUNT := $(shell nproc)
# A compiler process needs up to about 1.5 GiB.
JOB_COUNT ?= $(shell awk '/^MemAvailable/ { jobs = int($$2 / 1500000); \
               print (jobs < 1 ? 1 : jobs < $(CORE_COUNT) ? jobs : $(CORE_COUNT)) }' /proc/meminfo)
# A cluster test runs up to ten processes, which mostly wait.
TEST_JOB_COUNT ?= $(shell echo $$(( (3 * $(CORE_COUNT) + 7) / 8 )))
FUZZ_SECONDS ?= 20

PREFIX ?= /usr/local

UPGRADE_PROGRAMS := quorate-upgrade quorate-upgrade-0.4.0
# Empty for the fastest build, which suffices for tests.
UPGRADE_OPTIMIZATION ?= -O2

BUILD_DIRECTORY ?= build/release
CMAKE := cmake -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER_LAUNCHER=ccache --log-level=WARNING
# SQLite's sqllogictest corpus. Without it, those tests are skipped.
export QUORATE_SQLLOGICTEST_DIRECTORY ?= $(wildcard ../shared/sqllogictest)
PYTHON := /usr/bin/python3
PYTEST = QUORATE_BINARY=$(abspath $(BUILD_DIRECTORY))/quorate $(PYTHON) -m pytest
# These run a second time, with each statement of the direct path repeated on SQLite.
PATH_COMPARISON_TESTS := tests/drivers/test_postgres_agreement.py tests/drivers/test_foreign_key_order.py \
  tests/drivers/test_old_orphans.py tests/cluster/test_writes.py tests/cluster/test_procedures.py
CXX_FILES = $(shell find src tools tests -name '*.cc' -o -name '*.h')

.PHONY: all configure upgrade-program $(UPGRADE_PROGRAMS) install uninstall package demo test-programs test run-unit-tests run-end-to-end-tests sanitize sanitize-address sanitize-thread lint format fuzz clean

all: configure
	ninja -C $(BUILD_DIRECTORY) -j $(JOB_COUNT) quorate

configure:
	@scripts/install_packages.sh Tests
	@test -f build/sqlite/sqlite3.c || scripts/fetch_sqlite.sh build/sqlite
	@test -f $(BUILD_DIRECTORY)/build.ninja || $(CMAKE) -B $(BUILD_DIRECTORY) -DQUORATE_SANITIZERS=$(SANITIZERS)

# Writes two programs beside the server, which runs them for the data of earlier releases. Needs the git history.
upgrade-program: $(UPGRADE_PROGRAMS)

# The commits that execute the logs of releases up to 0.3.0, and of 0.4.0. See journal/upgrade-program.md.
quorate-upgrade: UPGRADE_COMMIT := 86f9241
quorate-upgrade-0.4.0: UPGRADE_COMMIT := 90ab804c
$(UPGRADE_PROGRAMS): configure
	scripts/build_earlier_release.sh $(UPGRADE_COMMIT) $(JOB_COUNT) $(UPGRADE_OPTIMIZATION)
	cp --remove-destination build/releases/$(UPGRADE_COMMIT)$(UPGRADE_OPTIMIZATION)/quorate $(BUILD_DIRECTORY)/$@

install: all
	cmake --install $(BUILD_DIRECTORY) --prefix $(PREFIX) --strip

uninstall:
	sed 's|^|$(DESTDIR)|' $(BUILD_DIRECTORY)/install_manifest.txt | xargs -d '\n' rm -f

# Writes build/quorate_<version>_<architecture>.deb.
package: all upgrade-program
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B build

demo: all
	$(BUILD_DIRECTORY)/quorate demo

test-programs: configure
	@scripts/install_packages.sh Lint
	ninja -C $(BUILD_DIRECTORY) -j $(JOB_COUNT)

test: test-programs
	$(MAKE) -j 2 --keep-going run-unit-tests run-end-to-end-tests
	$(PYTEST) -m exclusive

# A few long programs with one thread each take most of its time.
run-unit-tests:
	ctest --test-dir $(BUILD_DIRECTORY) -j $(TEST_JOB_COUNT) --output-on-failure $(CTEST_FLAGS)

run-end-to-end-tests:
	$(PYTEST) -m 'not exclusive and not known_bug' -n $(TEST_JOB_COUNT) --durations 10
	$(PYTEST) -m known_bug -n $(TEST_JOB_COUNT)
	QUORATE_COMPARE_PATHS=1 $(PYTEST) -n 4 $(PATH_COMPARISON_TESTS)

sanitize: sanitize-address sanitize-thread

sanitize-address: SANITIZERS := address,undefined
sanitize-thread: SANITIZERS := thread
# These have one thread each, and would take most of the time.
sanitize-thread: export CTEST_FLAGS := --exclude-regex '^(simulation|model_)'
# The tests that write hundreds of megabytes take several times longer.
sanitize-address sanitize-thread: export PYTEST_TIMEOUT := 1200
sanitize-address sanitize-thread: export QUORATE_TEST_TIMEOUT_SCALE := 4
# The reports go to files, because a cluster test may pass although one of its nodes has crashed.
# Of undefined behavior only the summary does; its stack is in the node's log.
# Some tests send SIGSEGV on purpose, which must not count as a report.
sanitize-address sanitize-thread: REPORT_DIRECTORY = $(abspath build/$@/reports)
sanitize-address sanitize-thread:
	rm -rf $(REPORT_DIRECTORY) && mkdir -p $(REPORT_DIRECTORY)
	export ASAN_OPTIONS=log_path=$(REPORT_DIRECTORY)/address \
	  UBSAN_OPTIONS=log_path=$(REPORT_DIRECTORY)/undefined:print_stacktrace=1:print_summary=1 \
	  TSAN_OPTIONS=log_path=$(REPORT_DIRECTORY)/thread:handle_segv=0:suppressions=$(abspath tests/thread_sanitizer.supp); \
	$(MAKE) test BUILD_DIRECTORY=build/$@ SANITIZERS=$(SANITIZERS); status=$$?; \
	! grep -r SUMMARY $(REPORT_DIRECTORY) && exit $$status

lint: configure
	@scripts/install_packages.sh CI
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy
	ninja -C $(BUILD_DIRECTORY) build.ninja
	$(PYTHON) scripts/run_clang_tidy.py $(BUILD_DIRECTORY) --jobs $(JOB_COUNT)

format:
	@clang-format-19 -i $(CXX_FILES)

fuzz: configure
	@scripts/install_packages.sh CI
	$(CMAKE) -B build/fuzz -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
	  -DQUORATE_SANITIZERS=address,undefined,fuzzer-no-link
	ninja -C build/fuzz -j $(JOB_COUNT) fuzzers
	cd build/fuzz && ls *_fuzzer | xargs -P $(JOB_COUNT) -I {} sh -c \
	  './{} -max_total_time=$(FUZZ_SECONDS) >{}.log 2>&1 && echo "{}: passed" || { tail -n 40 {}.log; exit 1; }'

clean:
	rm -rf build
