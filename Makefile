# Each target first installs the Debian packages that it lacks (as root, or through sudo).
CORE_COUNT := $(shell nproc)
# Each integration test runs a cluster of a dozen processes, and mostly waits for timeouts.
CLUSTER_COUNT := $(shell echo $$(( $(CORE_COUNT) > 4 ? ($(CORE_COUNT) + 2) / 3 : 2 )))
PYTEST := /usr/bin/python3 -m pytest --numprocesses $(CLUSTER_COUNT)
# These assign all cores among themselves, so nothing else may run beside them.
REGRESSION_TESTS := /usr/bin/python3 -m pytest -rfEsxX tests/regressions
PREFIX ?= /usr/local
# Debian has neither the face recognition model nor MediaMTX. Without micromamba, the tests that need them are
# skipped, and `make demo-video` fails.
VIDEO_DIRECTORY := $(if $(shell command -v micromamba),build/video)
KUBERNETES_DIRECTORY := $(VIDEO_DIRECTORY:video=kubernetes)
# The upgrade tests run earlier releases, which are built from the Git history. Without it they are skipped.
RELEASE_COMMITS := $(foreach commit,c7dc7ce 02fe6bb,$(if $(shell git cat-file -t $(commit) 2>/dev/null),$(commit)))

.PHONY: build build-tests build-address build-thread test test-address test-thread demo demo-video bench-peers \
  test-regressions lint install package clean

build:
	scripts/install-packages build
	cmake --preset release
	cmake --build build/release --parallel $(CORE_COUNT) --target privacy-relay

build-tests: build $(VIDEO_DIRECTORY) $(KUBERNETES_DIRECTORY) \
  $(RELEASE_COMMITS:%=build/releases/%/build/release/bin/privacy-relay)
	scripts/install-packages demo demo-video test
	cmake --build build/release --parallel $(CORE_COUNT)

build/releases/%/build/release/bin/privacy-relay: | build
	mkdir --parents build/releases/$*
	git archive $* | tar --extract --directory build/releases/$*
	cd build/releases/$* && cmake --preset release
	cmake --build build/releases/$*/build/release --parallel $(CORE_COUNT) --target privacy-relay

test: build-tests
	ctest --test-dir build/release --parallel $(CORE_COUNT) --output-on-failure
	$(PYTEST)
	$(REGRESSION_TESTS)

test-regressions: build-tests
	$(REGRESSION_TESTS)

demo: build
	scripts/install-packages demo
	scripts/demo

demo-video: build $(VIDEO_DIRECTORY)
	scripts/install-packages demo-video
	bench/video/demo.py

# The package also has a 68-point model, which is not used and whose license excludes commercial use.
build/video:
	micromamba create --yes --quiet --no-deps --prefix $(CURDIR)/$@ --channel conda-forge \
	  face_recognition_models=0.3.0 mediamtx=1.17
	rm $@/face_recognition_models/models/shape_predictor_68_face_landmarks.dat

# The test of the Helm chart installs it into a real API server.
build/kubernetes:
	micromamba create --yes --quiet --prefix $(CURDIR)/$@ --channel conda-forge \
	  kubernetes-helm=4 kubernetes-client=1.34 kubernetes-server=1.34

bench-peers: build
	scripts/install-packages bench
	cmake --build build/release --parallel $(CORE_COUNT) --target http_peers proxy_cipher proxy_batching
	@bench/compare_peers.py

lint: build
	scripts/install-packages demo demo-video test
	scripts/lint

# test-address runs AddressSanitizer and UndefinedBehaviorSanitizer. test-thread runs ThreadSanitizer, on the
# nodes and on the unit tests that start threads.
build-address: TARGETS := all
test-address: TEST_PATTERN := .
build-thread: TARGETS := privacy-relay cluster_test net_test node_test
test-thread: TEST_PATTERN := ^(cluster|net|node)_test
build-address build-thread: build-%:
	scripts/install-packages build demo-video test
	cmake --preset $*
	cmake --build build/$* --parallel $(CORE_COUNT) --target $(TARGETS)

test-address test-thread: test-%: build-%
	ctest --test-dir build/$* --parallel $(CORE_COUNT) --output-on-failure --tests-regex '$(TEST_PATTERN)'
	PRIVACY_RELAY_BINARY=$(CURDIR)/build/$*/bin/privacy-relay $(PYTEST) -m sanitized

install: build
	cmake --install build/release --prefix $(PREFIX)

package: build
	cpack --config build/release/CPackConfig.cmake -B build/packages

clean:
	rm -rf build
