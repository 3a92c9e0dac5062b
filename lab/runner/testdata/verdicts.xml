<?xml version="1.0" encoding="utf-8"?><testsuites name="pytest tests"><testsuite name="pytest" errors="1" failures="2" skipped="2" tests="7">
<testcase classname="tests.test_sample" name="test_passes[a::b &lt;c&gt;]" />
<testcase classname="tests.test_sample" name="test_fails"><failure message="assert False">E   assert False</failure></testcase>
<testcase classname="tests.test_sample" name="test_skips"><skipped type="pytest.skip" message="no reason">tests/test_sample.py:5: no reason</skipped></testcase>
<testcase classname="tests.test_sample" name="test_open_bug"><skipped type="pytest.xfail" message="" /></testcase>
<testcase classname="tests.test_sample" name="test_mended_bug"><failure message="[XPASS(strict)] ">[XPASS(strict)] </failure></testcase>
<testcase classname="tests.test_sample" name="test_bad_teardown"><error message="failed on teardown with &quot;assert False&quot;">E   assert False</error></testcase>
<testcase classname="tests.test_sample.TestClass" name="test_passes" /></testsuite></testsuites>
