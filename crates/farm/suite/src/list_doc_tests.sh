#!/bin/sh
# Cargo runs this in place of rustdoc. It only lists the documentation's tests.
is_value=
for word; do
    shift
    case $is_value$word in
        yes*) is_value= ;;
        --test-runtool | --runtool) is_value=yes ;;
        *) set -- "$@" "$word" ;;
    esac
done
exec rustdoc "$@" --test-args --list >> "${0%/*}/doc-tests"
