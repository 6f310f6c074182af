package io.fedcat.stores.kafka;

import org.apache.kafka.clients.admin.TopicDescription;

/** What a log's notes on a shared board begin with. The id tells it from a deleted topic, and the name leads to its own board. */
record LogName(String topicId, String topic) {
    static LogName of(TopicDescription description) {
        return new LogName(description.topicId().toString(), description.name());
    }

    @Override
    public String toString() {
        return topicId + "/" + topic;
    }
}
