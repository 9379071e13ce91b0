<?xml version="1.0" encoding="utf-8"?><testsuites name="pytest tests"><testsuite name="pytest" errors="0" failures="2" skipped="1" tests="4" time="0.133" timestamp="2027-01-08T17:49:58.012330+00:00"><testcase classname="test_kv" name="test_keeps" time="0.009" /><testcase classname="test_kv" name="test_lost" time="0.004"><failure message="AssertionError: lost &lt;3&gt; writes&#10;assert 1 == 2">def test_lost():
&gt;       assert 1 == 2, "lost &lt;3&gt; writes"
E       AssertionError: lost &lt;3&gt; writes
E       assert 1 == 2

test_kv.py:5: AssertionError</failure></testcase><testcase classname="test_kv" name="test_bare" time="0.000"><failure message="assert False">def test_bare():
&gt;       assert False
E       assert False

test_kv.py:7: AssertionError</failure></testcase><testcase classname="test_kv" name="test_later" time="0.000"><skipped type="pytest.skip" message="unconditional skip">/tests/test_kv.py:8: unconditional skip</skipped></testcase></testsuite></testsuites>