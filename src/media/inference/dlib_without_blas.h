// The build includes this before any other header. dlib's templates then use their own loops for the few,
// small matrices of face alignment. OpenBLAS maps 128 MiB for each calling thread, and retries forever if
// that fails.
#pragma once

// These are the only headers that include dlib/config.h, which has no include guard.
#include <dlib/algs.h>
#include <dlib/assert.h>
#include <dlib/test_for_odr_violations.h>

#undef DLIB_USE_BLAS
#undef DLIB_USE_LAPACK
