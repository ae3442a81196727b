# The Kafka publisher merged keys that are not UTF-8

A model tester credited five accounts with binary ids, and the topic had one key: decoding had replaced each invalid
byte by U+FFFD. A key whose text does not encode back to its bytes is now published as `key_base64`.

Test: `checks/bugs/client/kafka-binary-keys.py`.
